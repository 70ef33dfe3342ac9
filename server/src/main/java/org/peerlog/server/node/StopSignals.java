package org.peerlog.server.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The JVM starts a thread for each signal, and drops the signal if it can't. So while no thread can
 * be started, SIGTERM and SIGINT are left to the system, which ends the process at once.
 */
final class StopSignals {
  private static final Logger LOG = LoggerFactory.getLogger(StopSignals.class);

  /** The JVM's own handlers, while they are set aside. */
  private final Map<String, Object> setAside = new HashMap<>();

  /** Call it often, and from one thread. */
  void review() throws InterruptedException {
    try {
      if (canStartThread()) {
        for (Map.Entry<String, Object> each : setAside.entrySet()) {
          handle(each.getKey(), each.getValue());
        }
        setAside.clear();
      } else if (setAside.isEmpty()) {
        Object system = Class.forName("sun.misc.SignalHandler").getField("SIG_DFL").get(null);
        for (String name : List.of("TERM", "INT")) {
          setAside.put(name, handle(name, system));
        }
        LOG.warn("No thread can be started; raise the limit on processes");
      }
    } catch (ReflectiveOperationException e) {
      LOG.debug("This JVM's signal handlers can't be changed", e);
    }
  }

  private static boolean canStartThread() throws InterruptedException {
    try {
      Thread.ofPlatform().name("trial").daemon().start(() -> {}).join();
      return true;
    } catch (OutOfMemoryError atLimitOfThreads) {
      return false;
    }
  }

  /** Returns the former handler. By reflection, since the compiler warns of this class. */
  private static Object handle(String name, Object handler) throws ReflectiveOperationException {
    Class<?> signal = Class.forName("sun.misc.Signal");
    return signal
        .getMethod("handle", signal, Class.forName("sun.misc.SignalHandler"))
        .invoke(null, signal.getConstructor(String.class).newInstance(name), handler);
  }
}
