# Releases

| Tag | Commit | Note |
|---|---|---|
| v0.1.0 | dca548b0044d30da00059a5143874fc970e4d3fd | The baseline for later measurements. |
