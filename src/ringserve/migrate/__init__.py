"""Readers of what earlier releases stored.

Each module has frozen copies of the structs that it reads, so that today's code can change freely.
It is imported only at the moment when old data is opened.
"""
