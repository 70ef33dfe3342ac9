package org.peerlog.config;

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

  static Setting<Long> bytes(String key, String fallback, long min, String meaning) {
    return new Setting<>(
        key,
        fallback,
        meaning,
        "a size such as 512MiB, of at least " + min + " bytes",
        Config::getBytes,
        value -> value >= min);
  }

  static Setting<Duration> duration(String key, String fallback, String meaning) {
    return new Setting<>(
        key,
        fallback,
        meaning,
        "a time above zero, such as 500ms, 30s or 7d",
        Config::getDuration,
        Duration::isPositive);
  }
}
