package org.peerlog.engine;

import java.util.function.Consumer;
import org.peerlog.fairness.Asker;
import org.peerlog.memory.MemoryAccount;
import org.peerlog.memory.MemoryLimitException;

/** Opens memory accounts. If one is revoked, its action runs later, on the engine's thread. */
interface Accounts {
  MemoryAccount open(long query, Asker asker, Consumer<MemoryLimitException> whenRevoked);
}
