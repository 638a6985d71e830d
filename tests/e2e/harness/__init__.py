"""Drives a local cluster through the command line and checks it with kernel sockets."""
