/** Returns a function that applies `settings` to the text of `gateway.toml`. */
export function applySettings(settings) {
  return (config) =>
    config.replace(/^(\w+) = .*/gm, (line, name) =>
      name in settings ? `${name} = ${JSON.stringify(settings[name])}` : line,
    );
}

/** Starts a gateway with a new API key. `scopes` has the key's scopes by shard, or null for none. */
export function addGatewayWithKey(context, venue, account, scopes, settings = {}) {
  const name = `${scopes.join("-").replaceAll(",", "_")}.key`;
  const { public_key } = venue.runCommand(`keygen qcx-local/gateway/${name}`);
  for (const [shard, list] of scopes.entries())
    if (list)
      venue.runCommand(`api-key add ${public_key} --scopes ${list} --shard ${shard} -a ${account}`);
  return venue.addGateway(context, applySettings({ key_file: name, ...settings }));
}
