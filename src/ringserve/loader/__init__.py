"""The loader: journals loads, and tells every node what it should be running."""
