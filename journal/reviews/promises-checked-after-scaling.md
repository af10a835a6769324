# The promises, checked after the work on scale
