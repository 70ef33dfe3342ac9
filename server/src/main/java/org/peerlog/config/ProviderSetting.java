package org.peerlog.config;

import com.typesafe.config.Config;
import java.util.List;
import java.util.Set;

/**
 * One entry of {@link Settings#IDENTITY_PROVIDERS}.
 *
 * @param keys an https URL, or a file in the node's folder
 */
public record ProviderSetting(
    String peer, String issuer, String audience, String keys, String nameClaim) {
  private static final Set<String> FIELDS =
      Set.of("peer", "issuer", "audience", "keys", "name-claim");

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
        entry.hasPath("name-claim") ? entry.getString("name-claim") : "sub");
  }
}
