package org.peerlog.peer.config;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigUtil;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * One entry of {@link Settings#IDENTITY_PROVIDERS}.
 *
 * @param keys an https URL, or a file in the node's folder
 * @param required by the path to each claim, the value that it must have; never empty
 */
public record ProviderSetting(
    String peer,
    String issuer,
    String audience,
    String keys,
    String nameClaim,
    Map<List<String>, String> required) {
  private static final Set<String> FIELDS =
      Set.of("peer", "issuer", "audience", "keys", "name-claim", "require");

  static List<ProviderSetting> readAll(Config config, String key) {
    return config.getConfigList(key).stream().map(ProviderSetting::read).toList();
  }

  private static ProviderSetting read(Config entry) {
    if (!FIELDS.containsAll(entry.root().keySet()) || entry.getString("keys").startsWith("http:")) {
      throw new IllegalArgumentException("an unknown field, or keys that anyone could replace");
    }
    return new ProviderSetting(
        entry.getString("peer"),
        entry.getString("issuer"),
        entry.getString("audience"),
        entry.getString("keys"),
        entry.hasPath("name-claim") ? entry.getString("name-claim") : "sub",
        required(entry.getConfig("require")));
  }

  /** Providers sign JWTs for all their users, so an issuer and an audience prove too little. */
  private static Map<List<String>, String> required(Config claims) {
    var required = new HashMap<List<String>, String>();
    for (var claim : claims.entrySet()) {
      required.put(ConfigUtil.splitPath(claim.getKey()), claims.getString(claim.getKey()));
    }
    if (required.isEmpty() || required.containsValue("")) {
      throw new IllegalArgumentException("no claim to require");
    }
    return Map.copyOf(required);
  }
}
