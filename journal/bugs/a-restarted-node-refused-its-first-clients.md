# A restarted node refused its first clients

**Found by** the test of rolling restarts, just after nodes had stopped trusting their own clock for tokens.

**Cause.** A node takes connections a moment before it hears another's clock, and answered 503 at once.

**Fix.** Such requests wait, for up to 5 s. The test now shows the client's error, which a closed channel had hidden.

**Cost.** A node that starts alone refuses later.

**Test.** `a_rolling_restart_shows_clients_no_error_…`.
