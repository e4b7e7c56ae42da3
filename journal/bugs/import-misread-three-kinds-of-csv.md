# `import` misread three kinds of saved file

**Found by** a model testing the operator's tools.

| File | What happened | Cause | Fix |
|---|---|---|---|
| A header with a wrapped cell, as Excel saves `"Serial⏎number"` | Refused as having no header | The search for the header cut the text at each line ending. | It reads one record from each line's start. |
| `a,scanner, site-13,` under `name,attributes,notes` | Exit 0, and `site-13` was removed | Surplus cells were allowed if empty, and the unquoted comma had moved an empty one there. | A surplus cell is refused if an ignored cell with text follows the attributes. |
| Ditto marks (`"`) in an unquoted file | Exit 0, and a row was missing | Two marks are one valid quoted cell that spans rows. | A cell that spans rows, and both starts and ends with a delimiter or line ending, is refused. |

**Cost.** A file whose rows end with a delimiter that its header lacks is now refused, if text follows the attributes. It cannot be told from the second case.

**Tests.** Four new cases of `TestParseCSV` and `TestParseCSVNamesTheBadRow` failed before.

**Second fix.** A reviewing model found that a space beside a ditto mark, as in `b, "`, still joined two rows. The check now ignores spaces at the cell's ends (case "spaced ditto marks").
