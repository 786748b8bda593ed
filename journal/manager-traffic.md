# The managers' requests
