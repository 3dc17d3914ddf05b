# The dashboard's rows overlapped on a phone

**Found by** an independent model that tested the dashboard.

**How it showed.** A badge covered the task number, commands broke between the dashes of a flag, the report's sticky column filled the screen, and two badges had a contrast of 4.2:1.

**Cause.** The styles let a row header overflow, and a command wrap anywhere.

**Fix.** On a narrow screen, row headers wrap, commands scroll, and the report's first column scrolls with the table. The light theme's tones are darker. A long address can still break within its port.

**Test.** `TestNarrowDashboardNeitherOverlapsCellsNorBreaksCommands` covers the rows and the commands.

**Cost.** None.
