package org.peerlog;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * A bound that Peerlog does not meet yet, and that docs/limits.md admits. The test keeps its strict
 * form, and runs only with {@code -Dmisses}.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@EnabledIfSystemProperty(named = "misses", matches = "true")
public @interface KnownMiss {
  /** Why it fails. */
  String value();
}
