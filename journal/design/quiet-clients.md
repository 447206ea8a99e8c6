# Quiet clients
