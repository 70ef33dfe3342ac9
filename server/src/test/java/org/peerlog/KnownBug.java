package org.peerlog;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows an open bug. The test keeps its strict form and runs, and one of its
 * assertions is expected to fail. A pass is reported, and any other exception fails the test.
 * Remove the mark when the bug is mended; {@code tools/known-bugs} insists on that.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
  /** The bug's number in journal/bugs, such as {@code "B118"}. */
  String id();

  /** Why the test fails. */
  String cause();
}
