# Two upgrade tests wait for a starting server

- **Found by:** a model reviewer of the tests, who took d42ec9c and 79bbe87 for retries in place of a fix.
- **Cause:** A server starts its workers with the provisioned schema. If the metadata has another, it starts them again, so its API port closes once.
- **No change:** The server is not ready before that, acknowledges nothing, and clients retry a refused connection. The tests only wait until it
  listens, and then check the first answer.
