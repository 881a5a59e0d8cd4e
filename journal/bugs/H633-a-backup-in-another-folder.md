# H633: a backup in another folder

**Found by** a model tester, in release 0.6.0.

**How it showed.** A backup that is restored under another `--index-location` blocks every command.

It is open.
