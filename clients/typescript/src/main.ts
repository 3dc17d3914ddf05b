import { runContribute, runEnroll } from "./commands.js";

const USAGE = `Usage:
  main.js enroll --state DIRECTORY --meter-id ID
  main.js contribute --state DIRECTORY --trust FILE --credential HEX --update FILE
                     --server HOST:PORT [--server HOST:PORT ...] [--timeout SECONDS]`;

const [command, ...args] = process.argv.slice(2);
try {
  if (command === "enroll") process.stdout.write(runEnroll(args));
  else if (command === "contribute") console.log((await runContribute(args)).receiptPath);
  else throw new Error(USAGE);
} catch (error) {
  console.error(error instanceof Error ? error.message : error);
  process.exitCode = 1;
}
