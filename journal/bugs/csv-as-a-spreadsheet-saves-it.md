# CSV was refused as a spreadsheet saves it

A first line `sep=;` was refused in a layout's table, in a list of questions without a header, and in a report of Shadowserver's. So were a title or a comment in a layout's table,
and a report that had been saved with semicolons, tabs, other case, moved columns or an empty row. A mail in base64 got a complaint for each of its lines, and no hint.

**Cause.** Each of the three had its own reader.

**Fix.** They share `keel-cgnat/src/spreadsheet.rs`, which decodes the file, honours `sep=`, and numbers the lines. A layout's table may have lines above its header, unless they have two addresses, and comments.
A `#` in a first column of notes begins no comment, or a numbered row would vanish.

**Tests.** `a_table_reads_the_same_however_it_was_saved`, `a_wrong_row_is_named`, `the_same_questions_are_read_however_they_were_saved` and `each_format_gives_the_same_question`.
