package org.peerlog.peer.config;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import com.typesafe.config.ConfigIncludeContext;
import com.typesafe.config.ConfigIncluder;
import com.typesafe.config.ConfigIncluderClasspath;
import com.typesafe.config.ConfigIncluderFile;
import com.typesafe.config.ConfigIncluderURL;
import com.typesafe.config.ConfigObject;
import com.typesafe.config.ConfigParseOptions;
import java.io.File;
import java.net.URL;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The values in one {@code node.conf}, which is HOCON.
 *
 * <p>Invariant: every key is known and every value allowed, so a mistake stops the node at its
 * start, and not on the day that the setting is first used.
 */
public final class Configuration {
  private static final int COMMENT_WIDTH = 98;

  private final Path file;
  private final Config values;

  private Configuration(Path file, Config values) {
    this.file = file;
    this.values = values;
  }

  static Configuration read(Path file) {
    String text = TextFiles.read(file);
    Config written;
    try {
      var options =
          ConfigParseOptions.defaults()
              .setOriginDescription(file.toString())
              .setIncluder(new NoIncludes(file));
      written = ConfigFactory.parseString(text, options).resolve();
    } catch (com.typesafe.config.ConfigException e) {
      throw new ConfigException(e.getMessage() + "\nEach line should read: name = value", e);
    }
    List<String> known = Settings.all().stream().map(Setting::key).toList();
    for (var entry : written.entrySet()) {
      String key = entry.getKey();
      if (!known.contains(key)) {
        String nearest =
            known.stream().max(Comparator.comparingLong(k -> likeness(k, key))).orElseThrow();
        throw new ConfigException(
            "%s:%d: there is no setting %s. Did you mean %s?"
                .formatted(file, entry.getValue().origin().lineNumber(), key, nearest));
      }
    }
    String defaults =
        Settings.all().stream().map(Configuration::line).collect(Collectors.joining("\n"));
    var configuration =
        new Configuration(file, written.withFallback(ConfigFactory.parseString(defaults)));
    Settings.all().forEach(configuration::check);
    return configuration;
  }

  /** The library would pass over an include that it can't find, and the settings in it. */
  private record NoIncludes(Path file)
      implements ConfigIncluder, ConfigIncluderFile, ConfigIncluderURL, ConfigIncluderClasspath {
    @Override
    public ConfigIncluder withFallback(ConfigIncluder fallback) {
      return this;
    }

    @Override
    public ConfigObject include(ConfigIncludeContext context, String what) {
      throw new ConfigException(
          "%s can't include %s. Put those settings in the file itself.".formatted(file, what));
    }

    @Override
    public ConfigObject includeFile(ConfigIncludeContext context, File what) {
      return include(context, what.toString());
    }

    @Override
    public ConfigObject includeURL(ConfigIncludeContext context, URL what) {
      return include(context, what.toString());
    }

    @Override
    public ConfigObject includeResources(ConfigIncludeContext context, String what) {
      return include(context, what);
    }
  }

  public <T> T get(Setting<T> setting) {
    return setting.reader().apply(values, setting.key());
  }

  /** The file as a new node gets it: every setting explained, with its default commented out. */
  public static String template() {
    var text =
        new StringBuilder(
            """
            # This node's settings. The defaults are shown: to change one, remove its "# " and restart
            # the node. Its name, address and peers are not here, but in the signed directory.
            """);
    for (Setting<?> setting : Settings.all()) {
      var comment = new StringBuilder("##");
      text.append('\n');
      for (String word : setting.meaning().split(" ", -1)) {
        if (comment.length() + word.length() > COMMENT_WIDTH) {
          text.append(comment).append('\n');
          comment.setLength("##".length());
        }
        comment.append(' ').append(word);
      }
      text.append(comment).append("\n# ").append(line(setting)).append('\n');
    }
    return text.toString();
  }

  private <T> void check(Setting<T> setting) {
    boolean allowed;
    try {
      allowed = setting.allowed().test(get(setting));
    } catch (com.typesafe.config.ConfigException | IllegalArgumentException wrongType) {
      allowed = false;
    }
    if (!allowed) {
      String key = setting.key();
      String line = values.hasPath(key) ? ":" + values.getValue(key).origin().lineNumber() : "";
      throw new ConfigException(
          "%s%s: %s must be %s. Its default is %s."
              .formatted(file, line, key, setting.expected(), setting.fallback()));
    }
  }

  private static String line(Setting<?> setting) {
    return setting.key() + " = " + setting.fallback();
  }

  /** Pairs of letters in common, less those that only the known key has. */
  private static long likeness(String known, String written) {
    return IntStream.range(1, known.length())
        .mapToLong(i -> written.contains(known.substring(i - 1, i + 1)) ? 3 : -1)
        .sum();
  }
}
