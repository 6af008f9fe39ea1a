# Import

`waybill import` creates records from an export or a CSV file. Each shard keeps a mark of how far it has got with each file.
