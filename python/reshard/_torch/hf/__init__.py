"""The names and small files that transformers gives a model."""
