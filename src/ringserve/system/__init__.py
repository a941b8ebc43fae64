"""What every role needs of the operating system: files, clocks, sockets, SQL and processes."""
