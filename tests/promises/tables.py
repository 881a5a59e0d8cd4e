"""What the recorder and the checker both know of the tables."""

# The table of frames has one of these names at a time.
NAMES = ["robots.frames", "robots.renamed"]
COPY, LABELS = "robots.copy", "robots.labels"
# An episode's first frame is its *anchor*. No writer deletes it, so it shows that the commit which
# added it still stands.
EPISODE_ROWS = 50
