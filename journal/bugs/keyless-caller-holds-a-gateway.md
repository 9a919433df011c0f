# Somebody with no key could hold all of a gateway's connections

**Showed.** 4,096 connections that kept sending unsigned requests kept every user waiting.

**Cause.** Places were given in order, and a refused request kept its connection.

**Fix.** When all are taken, the oldest connection that has shown no key or link is closed.

**Cost.** None. A flood that opens 4,096 connections within a user's handshake can still displace that one.

**Test.** `test_connections_that_show_no_key_give_way` in `verify/gateway`, which failed before.

**Found by.** A review of the gateway.
