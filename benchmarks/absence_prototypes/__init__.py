"""Designs against forgetting, for the source of commit cd14299. See `sweep`."""
