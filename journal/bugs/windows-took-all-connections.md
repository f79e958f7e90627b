# Visible windows' watches took all of a browser's connections

**Found by** the developers, behind a proxy without WebSockets. With six streams open, no call got through.

**Cause.** Only hidden tabs gave their streams up.

**Fix.** Beside each new stream, a browser's client asks for `/healthz`. If that takes 3 s, it closes the stream and polls.

**Cost.** One small request for each stream. Calls may be left with one connection among them.

**Tests.** "many windows and clients without a WebSocket leave the browser connections for calls".
