# The admin API's HTTP server

**Problem.** With cpp-httplib 0.11, an endless request line from a client without a token exhausted a node's memory. Its body
limit ignored chunked and compressed bodies, and four slow clients occupied its four threads, so `/healthz` timed out.

| Option | Result |
|---|---|
| More threads, and checks in a handler | Not built. The library reads the line before any handler runs, and any number of threads can be occupied. |
| A newer cpp-httplib | Not built. Debian 12 lacks it, and it still holds a thread for each connection. |
| Boost.Beast, with one thread for all sockets and four for handlers | Chosen. One source file includes it. |

A limit on connections alone lets slow clients fill it, and a timeout alone only makes them reconnect. So a new
connection replaces an old one: first one that is already answered, then one that has shown no token, from the address that has the most.
Clients on many addresses can still displace an authorized one during its handshake, if they open 128 connections in that time.

The server counts a header's bytes itself instead of relying on the parser, which consumes a header in parts. The size of the input
buffer bounds chunk extensions and trailers, which the parser does not limit. After a refusal the server discards input for up to
1 s, because closing a socket with unread input sends a RST that can destroy the answer.
