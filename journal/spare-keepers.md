# Spare keepers
