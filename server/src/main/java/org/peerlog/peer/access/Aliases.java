package org.peerlog.peer.access;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.security.SecureRandom;
import java.util.HexFormat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Random names for an identity provider's users. Other members share out their time by asker, so
 * they must tell two users apart, but have no need of anyone's email address.
 */
final class Aliases {
  private static final Logger LOG = LoggerFactory.getLogger(Aliases.class);
  private static final SecureRandom RANDOM = new SecureRandom();
  private static final int MOST = 10_000;

  private final Cache<String, String> byName = Caffeine.newBuilder().maximumSize(MOST).build();
  private final Cache<String, String> byAlias = Caffeine.newBuilder().maximumSize(MOST).build();

  String aliasOf(String name) {
    String alias = byName.get(name, Aliases::draw);
    byAlias.put(alias, name);
    return alias;
  }

  /** Anything but a known alias is returned as it is. */
  String nameOf(String alias) {
    return byAlias.getIfPresent(alias) instanceof String name ? name : alias;
  }

  private static String draw(String name) {
    String alias = "jwt#" + HexFormat.of().toHexDigits(RANDOM.nextLong());
    LOG.info("other members see {} as {}", name, alias);
    return alias;
  }
}
