# S47: whoever could move a table could have other files served

**Found by** a model that read the code of bb048b95. The docs named it as a limit.

**How it showed.** Without a policy, a writer set an indexed table's location to a private folder and added a Parquet file there. lakepin read it with its own credentials and served its rows.

**Cause.** A table's own folder was worked out anew from each load, so it followed the writer's choice.

**Fix.** Each index has a list of accepted folders in the registry. `index create` and the upgrade put the table's present folder there, with those that the catalog vends credentials for. Afterwards only `index folders` changes it. The list takes the place of the own folder in the one check that every read passes, so it covers data files, delete files and manifests, however they were placed. Only the catalog's metadata files are still read wherever the table lies.

| Option | Why it won or lost |
|---|---|
| Accept any folder that bears the table's name | Trino's replace would need no command. But another warehouse has the same names |
| Only `--allow-location` | It needs a restart of every process, and opens the folder to all tables |
| Accept what the catalog vends at each load | Such a catalog vends whatever location the writer has set |
| A list for each index | Chosen. A moved table also keeps its earlier files, which used to need `--allow-location` |

**Twins.** A table's record is a copy of its registration that any writer can change, so it never carries the list. If the registry and its copy are both lost, the index reads only from a folder that bears the table's namespace and name, until an operator adds another. Nodes that do not watch the table never read the registry by themselves, so the watchers tell them the list's revision. That alone left a moment in which a node refused the first version after an acceptance, so a node now also reads the registry before it refuses a new version.

**The limit.** The list is as safe as the registry. Whoever can both commit to a table and write files in its bucket can declare an index of their own, as `index create --index-location` does, and so can one who writes the properties of format 1. lakepin cannot tell them from an operator. A policy still keeps other tables' files from such an index.

**Tests.** `tests/test_accepted_folders.py` tries seven ways to a folder. Those by a location, a replace, a path for metadata, a delete file and a manifest fail without the fix.
