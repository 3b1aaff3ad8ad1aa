"""One subclass of Site for each area: its link rate, timeouts and queries."""
