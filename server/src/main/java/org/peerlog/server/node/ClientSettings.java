package org.peerlog.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import org.peerlog.datalog.directory.Peer;
import org.peerlog.datalog.value.Value;
import org.peerlog.peer.access.IdentityProvider;
import org.peerlog.peer.config.ConfigException;
import org.peerlog.peer.config.NodeFolder;
import org.peerlog.peer.config.ProviderSetting;
import org.peerlog.peer.config.Settings;
import org.peerlog.peer.config.TextFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node's folder says about its clients, checked at the start. */
final class ClientSettings {
  private static final String SAVED_QUERIES = "saved-queries.json";
  private static final Logger LOG = LoggerFactory.getLogger(ClientSettings.class);

  private ClientSettings() {}

  /** The operator's saved queries, or else the forms that go with the standard rules. */
  static JsonNode savedQueries(NodeFolder folder) {
    Path file = folder.root().resolve(SAVED_QUERIES);
    try {
      JsonNode saved =
          new JsonMapper()
              .readTree(Files.notExists(file) ? standardQueries() : TextFiles.read(file));
      JsonNode queries = saved.path("queries");
      if (!queries.isArray() || !queries.valueStream().allMatch(ClientSettings::isSavedQuery)) {
        throw new ConfigException(
            file + " must be {\"queries\": [...]}, each with an id, a title and a query.");
      }
      return saved;
    } catch (JsonProcessingException e) {
      int line = e.getLocation() == null ? 1 : e.getLocation().getLineNr();
      throw new ConfigException(
          "%s:%d is not JSON: %s".formatted(file, line, e.getOriginalMessage()), e);
    }
  }

  static Map<String, IdentityProvider> identityProviders(NodeFolder folder) {
    var providers = new HashMap<String, IdentityProvider>();
    for (ProviderSetting setting : folder.get(Settings.IDENTITY_PROVIDERS)) {
      String where =
          "%s: the identity provider of %s"
              .formatted(folder.root().resolve(NodeFolder.CONFIGURATION), setting.peer());
      Peer peer = folder.get().peer(Value.of(setting.peer()));
      if (providers.containsKey(setting.peer())) {
        throw new ConfigException(where + " must be the only one for that peer.");
      }
      if (peer == null || !peer.livesOn(folder.id())) { // A move needs nothing of this node's.
        LOG.warn("{} is not used while that peer has no copy on this node", where);
      }
      try {
        URI keys =
            setting.keys().startsWith("https:")
                ? URI.create(setting.keys())
                : folder.root().resolve(setting.keys()).toUri();
        providers.put(
            setting.peer(),
            new IdentityProvider(
                setting.issuer(),
                setting.audience(),
                keys,
                setting.nameClaim(),
                setting.required()));
      } catch (IOException | IllegalArgumentException e) {
        throw new ConfigException(
            "%s has no usable keys (%s). Give the URL or file of its JWK set."
                .formatted(where, e.getMessage()),
            e);
      }
    }
    return providers;
  }

  private static String standardQueries() {
    try (InputStream in =
        requireNonNull(ClientSettings.class.getResourceAsStream("/standard/" + SAVED_QUERIES))) {
      return new String(in.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean isSavedQuery(JsonNode query) {
    return Stream.of("id", "title", query.has("trace") ? "trace" : "query")
        .allMatch(field -> query.path(field).isTextual());
  }
}
