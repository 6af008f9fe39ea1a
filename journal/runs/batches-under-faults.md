# Batches under faults

An independent test. Its runs are under way.
