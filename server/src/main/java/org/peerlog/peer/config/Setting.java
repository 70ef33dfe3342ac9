package org.peerlog.peer.config;

import com.typesafe.config.Config;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.Predicate;

/**
 * One line of {@code node.conf}.
 *
 * @param fallback the default, as it would be written in the file
 * @param expected completes "it must be …"
 */
public record Setting<T>(
    String key,
    String fallback,
    String meaning,
    String expected,
    BiFunction<Config, String, T> reader,
    Predicate<T> allowed) {

  /** HOCON takes a bare number for milliseconds or bytes, which is never what its writer meant. */
  private static final String NO_UNIT = ".*[^a-zA-Z]";

  static Setting<String> text(String key, String fallback, String meaning) {
    return new Setting<>(
        key, '"' + fallback + '"', meaning, "text in quotes", Config::getString, _ -> true);
  }

  static Setting<Boolean> flag(String key, boolean fallback, String meaning) {
    return new Setting<>(
        key, String.valueOf(fallback), meaning, "true or false", Config::getBoolean, _ -> true);
  }

  static Setting<Integer> number(String key, int fallback, int min, int max, String meaning) {
    return new Setting<>(
        key,
        String.valueOf(fallback),
        meaning,
        "a whole number from " + min + " to " + max,
        (config, path) -> Integer.valueOf(config.getString(path)),
        value -> value >= min && value <= max);
  }

  /** Zero is allowed below the least size if it is the default, since it then means "choose". */
  static Setting<Long> bytes(String key, String fallback, long min, String meaning) {
    boolean mayBeZero = fallback.equals("0");
    return new Setting<>(
        key,
        fallback,
        meaning,
        (mayBeZero ? "0, or " : "")
            + "a size with its unit, such as 512MiB"
            + (min > 0 ? ", of at least " + min + " bytes" : ""),
        (config, path) -> withClearUnit(config, path, NO_UNIT).getBytes(path),
        value -> value >= min || (mayBeZero && value == 0));
  }

  static Setting<Duration> duration(String key, String fallback, String meaning) {
    return duration(key, fallback, meaning, NO_UNIT);
  }

  /** A time that may well be months, which HOCON lacks: it would take {@code 12m} for minutes. */
  static Setting<Duration> longDuration(String key, String fallback, String meaning) {
    return duration(key, fallback, meaning, NO_UNIT + "|.*[^a-z]m");
  }

  private static Setting<Duration> duration(
      String key, String fallback, String meaning, String unclear) {
    return new Setting<>(
        key,
        fallback,
        meaning,
        "a time above zero with its unit, such as 500ms, 30s, 5 minutes or 7d",
        (config, path) -> withClearUnit(config, path, unclear).getDuration(path),
        Duration::isPositive);
  }

  private static Config withClearUnit(Config config, String path, String unclear) {
    String written = config.getString(path).strip();
    if (!written.equals("0") && written.matches(unclear)) {
      throw new IllegalArgumentException(path + " has no clear unit");
    }
    return config;
  }
}
