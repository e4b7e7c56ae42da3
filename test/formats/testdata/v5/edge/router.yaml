version: 1
credentials: credentials.pem
data_dir: data
listen: 127.0.0.1:18402
advertise: 127.0.0.1:18402
metrics_listen: "off"
