"""The ledger's records in the metadata store, and the decisions that follow from them."""
