# A removed program's requests were not sent

Found by a reading of the guarantees. They promise that a committed request is sent at least once, but a removal ended its attempts and dropped its reply.

**Cause.** That was by design, so that a new program of the same name would not get replies that it never asked for.

**Fix.** The attempts go on. The reply is listed as a failure, which a retry gives to the program that then has the name. The cost: a removal no longer stops requests, so an operator who wants that cancels them.

**Test.** `store/tests/shard/http.rs`: `a_removed_programs_requests_are_all_sent_…`; `cli/tests/api/responses.rs`: `a_removed_programs_request_goes_on_…`. Both replace tests of the old rule.
