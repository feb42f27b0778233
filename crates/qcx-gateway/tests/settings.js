/** Returns a function that applies `settings` to the text of `gateway.toml`. */
export function applySettings(settings) {
  return (config) =>
    config.replace(/^(\w+) = .*/gm, (line, name) =>
      name in settings ? `${name} = ${JSON.stringify(settings[name])}` : line,
    );
}

/** Returns the file name of a new API key. `scopes` has its scopes by shard, or null for none. */
export function addApiKey(venue, account, scopes) {
  const name = `${scopes.join("-").replaceAll(",", "_")}.key`;
  const { public_key } = venue.runCommand(`keygen qcx-local/gateway/${name}`);
  for (const [shard, list] of scopes.entries())
    if (list)
      venue.runCommand(`api-key add ${public_key} --scopes ${list} --shard ${shard} -a ${account}`);
  return name;
}

/** Starts a gateway with the key that `addApiKey` creates. */
export function addGatewayWithKey(context, venue, account, scopes, settings = {}) {
  const key_file = addApiKey(venue, account, scopes);
  return venue.addGateway(context, applySettings({ key_file, ...settings }));
}
