# The last check of 1.5.0
