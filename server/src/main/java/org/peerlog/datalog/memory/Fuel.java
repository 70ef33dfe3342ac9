package org.peerlog.datalog.memory;

import java.util.function.Supplier;

/**
 * How parsers, planners and built-in functions pay for their work. They call {@link #spend} as they
 * go, and whoever started the work decides what that means: it may reserve the memory, pause to let
 * others run, or throw to end the work. The payer is found through the call stack, since plans are
 * made on first use, deep inside code that has no other reason to know who is asking.
 *
 * <p>Code that spends fuel must hold no lock, and must leave nothing half-changed if it throws.
 */
public final class Fuel {
  private static final ScopedValue<Payer> PAYER = ScopedValue.newInstance();
  private static final Payer NOBODY = (_, _) -> {};

  /** Hears each call of {@link #spend}, and may throw. */
  public interface Payer {
    void pay(long steps, long bytes);
  }

  private Fuel() {}

  /**
   * Pays for work that is about to be done.
   *
   * @param steps its time, of which a step is very roughly a tenth of a microsecond
   * @param bytes the memory that its result will keep
   */
  public static void spend(long steps, long bytes) {
    PAYER.orElse(NOBODY).pay(steps, bytes);
  }

  public static <T> T paidBy(Payer payer, Supplier<T> work) {
    return ScopedValue.where(PAYER, payer).call(work::get);
  }

  public static void runPaidBy(Payer payer, Runnable work) {
    ScopedValue.where(PAYER, payer).run(work);
  }

  /** Does work at the present payer's expense, and tells the observer of each cost too. */
  public static <T> T observedBy(Payer observer, Supplier<T> work) {
    Payer outer = PAYER.orElse(NOBODY);
    return paidBy(
        (steps, bytes) -> {
          observer.pay(steps, bytes);
          outer.pay(steps, bytes);
        },
        work);
  }
}
