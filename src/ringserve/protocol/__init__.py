"""What nodes say to each other, and the authenticated links that carry it."""
