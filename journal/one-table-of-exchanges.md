# One table of exchanges for four clients

**Problem.** Repeating a write is written four times: in the command, the lab, the npm package and Python. Testers kept finding in one what another had mended long ago.

**Choice.** They are in three languages, so they share no code but a table, `sdk/test/exchanges.json`. A row is a series of answers, and what the caller must then believe: done, refused, or open. Each language plays it from a small server of its own, and checks the number of attempts, and each one's key and tenant. One server for all would have made the Rust and Python tests need Node.js.

**What it holds them to.** Before the fixes, the command, the npm package and Python each failed it. The lab took a proxy's page for an answer, which was seen by reading.

**Left out.** A 400 that is not kept, and a proxy's 413, are open for the packages, while the command claims nothing. Python asks three times after a 401, even at one URL. The lab is told its tenant, and leaves the last answer to its caller.
