/**
 * A node's one budget for the memory that requests hold, and how it is divided among the members
 * and tokens that ask. Depends only on {@code fairness}, and has no thread or clock, so the engine
 * may use it. Start at {@link org.peerlog.memory.MemoryAccount}.
 */
package org.peerlog.memory;
