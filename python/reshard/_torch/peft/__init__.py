"""PEFT's adapters, and their base models."""
