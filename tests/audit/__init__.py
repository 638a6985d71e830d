"""An independent check of the promises with kernel sockets. See docs/audit.md."""
