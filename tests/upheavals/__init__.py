"""The main job beside writers, while the table is renamed, replaced, copied and restored.

`run` drives real processes, and keeps the truth about each `table`. `check` holds every answer
against that truth afterwards.
"""
