/**
 * Works out what an answer must be by plain graph search, sharing no code with the engine. Start at
 * {@link org.peerlog.bench.check.Checker}.
 */
package org.peerlog.bench.check;
