"""All that runs on a host of a ring: its agent, keeper and stages, and their links for rows."""
