# Nothing on the mesh is encrypted

A model that read the documented limits at 82b5ee6 listed it. It is open: `tests/cases/fleet/wifi_password_crosses_mesh_in_clear.py` is expected to fail. We looked for a secret that is sent where it need not be.

| what an eavesdropper reads | why it is sent |
| --- | --- |
| video, names and announcements | every phone in range may have them, and broadcasts share one transmission among all |
| the Wi-Fi password in a release | `fleet send --wifi` exists to change it on the poles. It is also on the poster and at `/api/site` |
| a phone's requests and offers | the pole needs them to serve the phone and to find copies. For a browser, HTTPS hides them |
| routes and telemetry | the poles need them |

A pole has only the digest of the operator's token, and `--wifi` sends no private key.

Hiding the rest needs a new feature, link encryption: an AEAD under the neighbours' session keys for unicasts and tunnels, and a group key, changed at each revocation, for backbone broadcasts.
It cannot cover broadcasts to anonymous phones, because the eavesdropper can join as one. A tunnel can run inside a VPN today.
