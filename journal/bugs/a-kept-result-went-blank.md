# `keepPrevious` went blank on the way back to the kept arguments

**Found by** a tester of the clients. A search went from "a" to "ab" and back before anything had loaded.

**Cause.** A result was kept only for other arguments than its own, though its watch was gone after 100 ms.

**Fix.** It is kept whenever nothing has come yet.

**Tests.** "… a kept result stays on the way back to it".
