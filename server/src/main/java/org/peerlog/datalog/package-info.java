/**
 * Distributed Datalog: the language, the planner, the dQSQ engine, and the interfaces of the store
 * and the links that it runs on. It uses no other layer. Start with {@link
 * org.peerlog.datalog.engine.Engine}.
 *
 * <p>It knows no application. One plugs in through {@link
 * org.peerlog.datalog.language.ProgramExtension} and {@link
 * org.peerlog.datalog.engine.api.BindingMeter}.
 */
package org.peerlog.datalog;
