# Lookups at the peak
