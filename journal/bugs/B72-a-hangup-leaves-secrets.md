# B72: SIGHUP left the cluster's file of secrets

**Found by** a model tester.

**How it showed.** Closing the terminal of `lakepin cluster` left `settings-*.env`, with the store's secret key, readable only by its owner.

**Cause.** Only SIGTERM and SIGINT led to an orderly stop. The file also lasted until the children had drained, so a second Ctrl-C left it too.

**Fix.** SIGHUP asks for an orderly stop, unless it is ignored, as under `nohup`. A second one does not end the process at once, since a closing terminal may send two. The file goes before the children are stopped. `demo`, which left its folder, nodes and indexers share the handler.

**Left.** SIGKILL leaves the file. The next start does not remove files that match its name, since one may be the user's.

**Tests.** `tests/test_cluster_command.py`.
