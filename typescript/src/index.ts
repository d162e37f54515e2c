export { Application, type CommandOptions } from "./application.js";
export { type Answer, type CallOptions, Client, type ClientOptions, type SendOptions } from "./client.js";
export { Refusal, SemelError } from "./errors.js";
export type { HistoryOptions } from "./history.js";
export type { Join, Member } from "./join.js";
export { ExactNumber, parseJson, writeJson } from "./json.js";
export type { Part, Saga, Step, Steps } from "./saga.js";
export { type OpenEffect, Sandbox } from "./sandbox.js";
export type { Missed, Schedule } from "./schedule.js";
export type { Sequence } from "./sequence.js";
export { type ServeOptions, serve } from "./server.js";
export type { Signal, SignalHandlers } from "./signal.js";
export { State } from "./state.js";
export type {
  Call,
  Cause,
  Duration,
  Joined,
  JoinedOutcome,
  Message,
  Outcome,
  Records,
  Transaction,
} from "./transaction.js";
export type { Waiting } from "./waiting.js";
export type { Action, Workflow, WorkflowOptions } from "./workflow.js";
