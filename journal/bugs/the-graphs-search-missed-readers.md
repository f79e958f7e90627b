# The graph's search missed most readers

**Found by** a tester of the console. A document that three values listed or indexed had no match.

**Cause.** It compared only the text of direct inputs.

**Fix.** It also tests listings' ranges, and follows readers through the whole graph.

**Cost.** While a search is shown, each round reads the whole graph.

**Tests.** "the graph's search finds all that depends on a document, …".
