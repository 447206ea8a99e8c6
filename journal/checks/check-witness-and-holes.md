# A check of the stores as witnesses, and of holes
