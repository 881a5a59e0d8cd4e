# B129: the docs contradicted themselves, and had lost warnings

**Found by** a model's reading of the docs and their history, at bfd5146d.

**Fixed.** The advice on expiry now speaks of every snapshot that was the head in the last five minutes, in the docs and in the commands' messages. The docs agree on when queries are refused, what a drop removes, which old indexes are served, what the loss of the folder changes, how often lakepin commits and what an alert counts.
The steps for Prometheus and for indexes of formats 1 to 3, and the warnings on renames and on pins of idle tables, are back. The Kubernetes example gives nodes a folder for `mine` to spill to. H83 is a known issue, and no limit.

The reference says that `mine` is always whole and bulk, and that a batch's queries have no `max_staleness_ms`. The page on `doctor` says where it makes no trial commits.

**Test.** None. `tests/test_docs.py` checks only links and the reference's freshness.
