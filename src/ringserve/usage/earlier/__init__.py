"""Reads what releases up to 0.7.0 left and no conversion can rewrite.

Their logs arrive from nodes at any time, and add to their requests' details. Their exports are
known only by digests, so a report has to be computed before its gaps can be chosen.
"""
