# Unfinished uploads got all webhooks refused

**Found by** a tester of the connectors. While 150 uploads without a token stayed unfinished, every signed delivery of 20 KB to any space got 429.

**Cause.** Bodies without a token share 32 MiB, since anyone can name any space. When that was full, the newcomer was refused.

**Fix.** The unfinished body that began first gives way, and gets 429. The longest silence was the alternative, but a byte now and then would have defeated that.

**Cost.** A real delivery is refused if strangers send 32 MiB while it is arriving.

**Test.** `unfinished_webhooks_give_way_to_one_that_arrives`.
