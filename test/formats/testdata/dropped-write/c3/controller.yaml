version: 1
credentials: credentials.pem
data_dir: data
listen: 127.0.0.1:18403
metrics_listen: "off"
