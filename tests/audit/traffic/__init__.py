"""Clients and servers. They record what their sockets do, and judge nothing."""
