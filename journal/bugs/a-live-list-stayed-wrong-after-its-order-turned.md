# A live list stayed wrong after its order had turned

**Found by** a tester of the clients. After a deploy had changed `reverse`, a list of 40 rows loaded 491, and was out of order for good.

**Cause.** Its stretches kept their cursors, and overlapped under the new order.

**Fix.** Under one order, a row's id and key settle its stretch. If they turn up in another, the list begins again with one page. That needs no comparison of keys in the client.

**Test.** `a list whose query turns its order round begins again with one page`.
