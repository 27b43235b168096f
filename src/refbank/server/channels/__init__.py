"""The `stable` channel: its state, its promotions and reverts."""
