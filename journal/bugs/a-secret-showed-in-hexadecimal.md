# A secret showed in hexadecimal

**Found by** a reviewer of the manual's caveats. A server that quoted a request's bytes as hexadecimal digits showed the program its secret.

**Cause.** That form was not searched for, and the manual only said so.

**Fix.** It is, in both cases, from four bytes on. Digits with spaces or colons between them still show.

**Cost.** Two more forms of twice the length for each secret and part.

**Test.** `hexadecimal_digits_are_hidden`.
