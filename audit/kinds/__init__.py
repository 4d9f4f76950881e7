"""Every kind of flow, in use and idle, through faults that outlast its timeout. `audit/run-kinds` runs it."""
