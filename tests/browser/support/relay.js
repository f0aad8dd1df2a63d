/** @file The network between a page and its station. */

import { once } from "node:events";
import { connect, createServer } from "node:net";

/**
 * Relays TCP connections to `url`. `stallSockets` stops the open WebSockets without closing them, as an outage does.
 * `uplinkDelayMs` delays what captures send.
 */
export async function startRelay(url, uplinkDelayMs = 0) {
  const { hostname, port } = new URL(url);
  const connections = [];
  let isDown = false;
  let onRequest = () => {};
  const server = createServer((client) => {
    if (isDown) return client.destroy();
    const station = connect(port, hostname);
    for (const socket of [client, station]) socket.on("error", () => {});
    client.once("data", (request) => {
      const path = String(request).split(" ")[1];
      connections.push({ path, client, station });
      onRequest(path, client, station);
    });
    const isCapture = () => connections.some((entry) => entry.client === client && entry.path.includes("/capture/"));
    client.on("data", (data) => setTimeout(() => station.write(data), isCapture() ? uplinkDelayMs : 0));
    client.on("close", () => station.destroy());
    station.pipe(client);
  });
  await once(server.listen(0, hostname).unref(), "listening");
  return {
    url: `http://${hostname}:${server.address().port}`,
    /** Ends every connection, and refuses new ones until the returned function is called. */
    dropConnections() {
      isDown = true;
      for (const { client } of connections.splice(0)) client.destroy();
      return () => (isDown = false);
    },
    /** Like `dropConnections`, but only for the connections whose path starts with `prefix`. */
    closeSockets(prefix) {
      onRequest = (path, client) => path.startsWith(prefix) && client.destroy();
      for (const { path, client } of connections) onRequest(path, client);
      return () => (onRequest = () => {});
    },
    /** Resolves when the station answers the next connection whose path starts with `prefix`, and discards that answer. */
    discardAnswer(prefix) {
      return new Promise((resolve) => {
        onRequest = (path, client, station) => {
          if (!path.startsWith(prefix)) return;
          onRequest = () => {};
          station.unpipe(client).once("data", resolve).resume();
        };
      });
    },
    /** Returns the function that resumes the connections whose path starts with `prefix`. */
    stallSockets(prefix) {
      const selected = connections.filter(({ path }) => path.startsWith(prefix));
      for (const { client, station } of selected) station.unpipe(client);
      return () => selected.forEach(({ client, station }) => station.pipe(client));
    },
  };
}
