# Three nodes on one Linux machine, which do not survive its loss. See docs/deployment.md.
#
#   docker compose run --rm --build init      # once
#   docker compose up --detach --wait
#   docker compose run --rm admin refbank status
#
# For stations on other machines, first put REFBANK_HOST=<this machine's name> in deploy/.env.
# Each node also uses the two ports after its own.
name: refbank

x-service: &service
  image: refbank
  pull_policy: never
  # Nodes and stations then reach each node at the same address, which its certificate names.
  network_mode: host
  init: true
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-node: &node
  <<: *service
  command: [refbank, node, --config, /var/lib/refbank/node.toml]
  restart: unless-stopped
  stop_grace_period: 30s
  # A node takes half of its limit for loaded banks. Without one, each would take half the machine.
  mem_limit: ${REFBANK_NODE_MEMORY:-4g}
  ulimits:
    nofile: 65536

x-healthcheck: &healthcheck
  interval: 10s
  timeout: 5s
  start_period: 10m # The first start compiles the kernels.

services:
  # Writes the cluster's keys to the volume `cluster`, and each bundle to its node's volume.
  init:
    <<: *service
    profiles: [tools]
    build:
      context: ..
      dockerfile: deploy/Containerfile
    command:
      - sh
      - -euc
      - |
        if find /bundles/node-0 /bundles/node-1 /bundles/node-2 -name node.toml | grep -q .; then
          echo "error: a node's volume already has a bundle" >&2
          exit 1
        fi
        refbank cluster init --tls --directory /var/lib/refbank \
          ${REFBANK_HOST:-127.0.0.1}:${REFBANK_PORT_0:-7700} \
          ${REFBANK_HOST:-127.0.0.1}:${REFBANK_PORT_1:-7710} \
          ${REFBANK_HOST:-127.0.0.1}:${REFBANK_PORT_2:-7720}
        cp -R /var/lib/refbank/nodes/node-0/. /bundles/node-0
        cp -R /var/lib/refbank/nodes/node-1/. /bundles/node-1
        cp -R /var/lib/refbank/nodes/node-2/. /bundles/node-2
    volumes:
      - cluster:/var/lib/refbank
      - node-0:/bundles/node-0
      - node-1:/bundles/node-1
      - node-2:/bundles/node-2

  admin:
    <<: *service
    profiles: [tools]
    command: [refbank, status]
    environment:
      REFBANK_CONFIG: /var/lib/refbank/client.toml
    volumes: ["cluster:/var/lib/refbank", "kernels:/var/cache/refbank"]

  node-0:
    <<: *node
    volumes: ["node-0:/var/lib/refbank", "kernels:/var/cache/refbank"]
    healthcheck:
      <<: *healthcheck
      test: >-
        curl --fail --silent --noproxy '*' --cacert /var/lib/refbank/ca.crt
        https://${REFBANK_HOST:-127.0.0.1}:${REFBANK_PORT_0:-7700}/health

  node-1:
    <<: *node
    volumes: ["node-1:/var/lib/refbank", "kernels:/var/cache/refbank"]
    healthcheck:
      <<: *healthcheck
      test: >-
        curl --fail --silent --noproxy '*' --cacert /var/lib/refbank/ca.crt
        https://${REFBANK_HOST:-127.0.0.1}:${REFBANK_PORT_1:-7710}/health

  node-2:
    <<: *node
    volumes: ["node-2:/var/lib/refbank", "kernels:/var/cache/refbank"]
    healthcheck:
      <<: *healthcheck
      test: >-
        curl --fail --silent --noproxy '*' --cacert /var/lib/refbank/ca.crt
        https://${REFBANK_HOST:-127.0.0.1}:${REFBANK_PORT_2:-7720}/health

volumes:
  cluster: # the authority's key, the cluster secret and the administrator's token
  kernels:
  node-0:
  node-1:
  node-2:
