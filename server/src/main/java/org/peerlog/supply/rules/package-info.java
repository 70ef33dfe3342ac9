/**
 * The relations that every peer derives from its rules for the forms, and what is known of the
 * standard rules. Start with {@link org.peerlog.supply.rules.FormRelations}, which plugs them into
 * the engine.
 */
package org.peerlog.supply.rules;
