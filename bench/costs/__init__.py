"""What a query costs, beside the limits of the machine."""
