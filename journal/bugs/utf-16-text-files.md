# A ticket file that Windows PowerShell wrote was refused

**Found by** a model tester, as a lead. A byte order mark in `PROOFCAST_TICKET` made the ticket malformed too.

**Cause.** `read_text_file` read only UTF-8, and `parse_ticket` trimmed only whitespace.

**Fix.** Text files may be UTF-16 of either byte order if they have the mark, and a ticket loses the mark wherever it comes from.

**Test.** `each_encoding_with_a_byte_order_mark_reads_like_plain_text`.

**Cost.** None.
