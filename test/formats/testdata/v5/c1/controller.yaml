version: 1
credentials: credentials.pem
data_dir: data
listen: 127.0.0.1:18401
metrics_listen: 127.0.0.1:9470
