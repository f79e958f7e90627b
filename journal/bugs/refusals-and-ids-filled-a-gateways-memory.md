# Refusals and ids filled a gateway's memory

**Found by** a tester of the clients, with a user's token and `--memory 256MiB`. The last row is from reading.

| How it showed | Cause | Fix |
|---|---|---|
| 800 unread responses of `POST /v1/watch` took 2.7 GB. | Each kept 10,000 refusals, uncharged. | They are charged to the token's space. Without room, the whole response ends with 429. |
| 16,000 waiting reads of 1,950 short ids took 1.7 GB. | A body was charged by its length, and a parsed id takes many times that. | Reads, commits and `triggers` with over 16 ids pay 128 bytes for each. |
| 100 reads of 30 MB at once made other spaces wait for 2 to 5 s. | Nine in ten answers were rendered, only to be refused for want of room. `triggers` took no turn among its space's reads. | The room is checked first, and `triggers` takes a turn. |
| A WebSocket could keep 2,000 answers of 512 bytes for free. | A request's charge ended when its answer was made. | The answer keeps a part of it. |

**Left.** Beside those reads of 30 MB, other spaces still waited for up to 3.4 s on a crowded host, and one post got 503. They waited behind the answers on the links between nodes, which [now go in parts](../transport.md#long-answers-in-parts). A WebSocket's refusals of requests that never began are not charged. It is read no further while 1,024 answers wait.

**Tests.** `refusals_of_watches_over_http_…`, `the_ids_of_waiting_requests_…`, `tiny_answers_that_nobody_takes_…`. Checking the room first changes only the time taken, and has none.
