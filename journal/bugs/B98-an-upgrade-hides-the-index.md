# B98: a table has no index for a moment while it is upgraded

**Found by** a test of earlier formats that failed now and then on a busy machine.

**How it shows.** A command says that a table has no index, just as an indexer upgrades that index.

**Cause.** The command finds no registry, and so looks for an index of an earlier format. That reads the registry again. If it has been written in between, nothing is left to migrate, and the command went on with the empty result of its first read.

**Fix.** A registry that the second read finds counts.

**Test.** `test_a_command_finds_an_index_that_is_upgraded_between_two_of_its_reads`.
