# CI

The stages, and why they are laid out so.
