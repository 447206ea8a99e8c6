package plant

var bugs = []Bug{}
