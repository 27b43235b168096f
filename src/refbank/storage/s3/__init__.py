"""A `Directory` in an S3 bucket. Importing its modules needs the extra [s3]."""
