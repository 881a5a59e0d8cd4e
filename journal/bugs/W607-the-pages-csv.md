# W607: the web page's CSV differed from the command's

**Found by** a model tester, in release 0.6.0.

**How it showed.** The CSV of clips had no `_clip`, so no start or end. A joined decimal of -0.50 became `'-0.50`, and joined bytes stayed in Base64. A joined picture was shown as text.

**Cause.** The page had a second writer of CSV. It worked from JSON, which has no types, and guessed those from the searched table's present columns.

**Fix.** That writer is deleted. The command's has moved to `query/src/api/csv.rs`, and a node uses it to give the page each hit as its cells, under a media type that is no part of the API. The page only puts commas between them.
JSON Lines keep each number's digits, so `1.0` and `-0.0` no longer become `1` and `0`. A page of hits that is too large shrinks. Cards take the types of joined columns from the joined table.

| Other option | Why it lost |
|---|---|
| Name the types in each JSON answer | The page would still spell floats, decimals and nested values a second time |
| Answer with plain CSV | The cursor would need a header, and with a prompt's vector it outgrows what proxies allow there |
| Send the cells with every search | Escaped pictures would make each page several times as large, for a download that may never come |

**Cost.** A download asks for the hits on show again, so it fails once their snapshot has expired. If a merge of the index has changed those hits, it saves nothing and says to search again.

**Test.** `tests/web/test_downloads.py` compares both programs' CSV and JSON Lines for eleven kinds of result, on a table with every scalar type.
