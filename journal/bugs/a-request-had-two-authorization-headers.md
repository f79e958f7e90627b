# A request had two `Authorization` headers

**Found by** a tester of the clients, as a lead. If a URL had a user and the program also gave the header, both were sent. Servers refuse that, or take one of them.

**Cause.** The URL's header was added without a look at the program's.

**Fix.** The program's header wins.

**Cost.** None.

**Test.** `cli/tests/api/requests.rs`: `a_programs_authorization_header_replaces_the_urls_user`.
