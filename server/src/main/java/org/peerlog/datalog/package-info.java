/**
 * Distributed Datalog: the language, the planner, the dQSQ engine, and the interfaces of the store
 * and the links that it runs on. It uses no other layer. Start with {@link
 * org.peerlog.datalog.engine.Engine}.
 */
package org.peerlog.datalog;
