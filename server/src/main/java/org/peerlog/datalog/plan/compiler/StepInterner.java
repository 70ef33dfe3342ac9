package org.peerlog.datalog.plan.compiler;

import com.github.benmanes.caffeine.cache.Interner;
import org.peerlog.datalog.plan.Step;
import org.peerlog.datalog.plan.Target;

/**
 * Members write much the same rules, but seldom the same program. So equal parts of all plans are
 * one object, which stays in the processor's cache as work moves from peer to peer.
 */
final class StepInterner {
  private static final Interner<Object> PARTS = Interner.newWeakInterner();

  private StepInterner() {}

  /** Calls that may be linked to one program's plans are left alone. */
  static Step step(Step step) {
    boolean isPortable =
        step instanceof Step.Lookup
            || step instanceof Step.Test
            || step instanceof Step.InList
            || step instanceof Step.Emit
            || (step instanceof Step.Forward(Target target) && target.local() == null);
    return isPortable ? of(step) : step;
  }

  /**
   * @param part immutable, and equal only to those of its own class that would do as well
   */
  @SuppressWarnings("unchecked") // What comes back is equal, and so of the same class.
  static <T> T of(T part) {
    return (T) PARTS.intern(part);
  }
}
