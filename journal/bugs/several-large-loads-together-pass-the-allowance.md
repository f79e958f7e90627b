# Several large loads together pass the allowance

**Open. Found by** running the loads behind [the node's budget](../one-budget.md) at once.

**How it showed.** Three nodes with `--memory 128MiB` shared four cores of a crowded machine. For ten minutes they had all of these, and every 70 s one was killed or paused:

- 1,500 spaces that write 8 MB each, and 24 whose 200 programs read cold documents and write 900 KB;
- 2,000 programs that write 900 KB and wait for a load, and one that reads its index in a loop;
- 600 spaces that read 8 MB each, and 20 watched results of 900 KB.

The manual allows 807 MiB. The nodes' resident peaks were 899, 947 and 981. Of the readings taken every 40 s, the highest was 841 and nearly all were below 730, so the peaks are short. No hard limit was set, so no node was killed for it. All work ended, and four steady spaces' counts were right. Their posts took 28 ms at the median, and 19 s at most.

**Cause.** Not traced. [The bounds add up to more than the rule](../budget-outside-the-executor.md#what-the-bounds-add-up-to), and links, inboxes and a restarted store's catching up are outside the budget.

**Tried.** A budget of 112 MiB in place of 200, in one run. Its peaks were 864, 864 and 920, and the 1,500 spaces had not finished in ten minutes, where they had taken six. It was not kept.

**Test.** None. It takes real processes and minutes.
