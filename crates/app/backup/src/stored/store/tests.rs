//! The store against folders, and against servers that answer badly.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};

use super::*;

const HASTY: Patience = Patience { failing: Duration::from_millis(50), silent: Duration::MAX };
const HEAD: &str = "HTTP/1.1 206 OK\r\nConnection: close\r\nContent-Length: 99\r\nContent-Range: bytes 0-98/99\r\n\
                    ETag: e\r\nLast-Modified: Sat, 09 Jan 2027 00:00:00 GMT\r\n\r\n";

/// A bucket whose server has `answer` reply to each GET, given its first line. Every object has 99 bytes.
async fn bucket(patience: Patience, mut answer: impl FnMut(&str, &mut TcpStream) + Send + 'static) -> Arc<Store> {
    let server = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", server.local_addr().unwrap());
    std::thread::spawn(move || {
        for mut stream in server.incoming().flatten() {
            let lines = BufReader::new(&stream).lines().map_while(Result::ok);
            match Vec::from_iter(lines.take_while(|line| !line.is_empty())).first() {
                Some(request) if request.starts_with("GET") => answer(request, &mut stream),
                _ => _ = stream.write_all(HEAD.as_bytes()),
            }
        }
    });
    let variables = [("AWS_ACCESS_KEY_ID", "a"), ("AWS_SECRET_ACCESS_KEY", "b"), ("AWS_ENDPOINT_URL", &url)];
    let address = TargetAddress::parse("s3://vault", variables.map(|(name, value)| (name.into(), value.into())));
    Store::open(address.unwrap(), patience).await.unwrap()
}

fn serve(stream: &mut TcpStream, failure: Option<&str>) {
    _ = match failure {
        Some(status) => write!(stream, "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: 0\r\n\r\n"),
        None => write!(stream, "{HEAD}{:99}", ""),
    };
}

#[tokio::test]
async fn a_store_stays_with_its_folder_when_a_link_to_it_is_pointed_elsewhere() {
    let scratch = tempfile::tempdir().unwrap();
    let [old, new, link] = ["old", "new", "link"].map(|name| scratch.path().join(name));
    [&old, &new].iter().for_each(|folder| std::fs::create_dir(folder).unwrap());
    std::os::unix::fs::symlink(&old, &link).unwrap();
    let store = Store::open(TargetAddress::Folder(link.clone()), Duration::from_secs(60).into()).await.unwrap();
    store.put_if_absent("catalog/1", "x".into()).await.unwrap();
    std::fs::remove_file(&link).unwrap();
    std::os::unix::fs::symlink(&new, &link).unwrap();
    for store in [store.judging_after(store.patience).await.unwrap(), store] {
        assert_eq!(store.list("catalog").await.unwrap().objects, ["1"]);
        store.make_shared_folder("packs").await.unwrap();
    }
    assert_eq!(std::fs::read_dir(new).unwrap().count(), 0);
}

#[tokio::test]
async fn a_download_that_is_reset_after_longer_than_the_timeout_is_tried_again() {
    let mut is_first = true;
    let store = bucket(Patience { failing: Duration::from_secs(3), ..HASTY }, move |_, stream| {
        if !std::mem::take(&mut is_first) {
            return serve(stream, None);
        }
        _ = stream.write_all(HEAD.as_bytes());
        for _ in 0..40 {
            std::thread::sleep(Duration::from_millis(100));
            _ = stream.write_all(b" ");
        }
    });
    assert_eq!(store.await.get_range("pack", 0..99).await.unwrap().unwrap().len(), 99);
}

fn reply(stream: &mut TcpStream, status: &str, body: &str) {
    let head = format!(
        "Connection: close\r\nETag: e\r\nLast-Modified: Sat, 09 Jan 2027 00:00:00 GMT\r\nContent-Length: {}",
        body.len()
    );
    _ = write!(stream, "HTTP/1.1 {status}\r\n{head}\r\n\r\n{body}");
}

/// A page of a listing with one object.
fn page(key: &str, rest: &str) -> String {
    let object = format!("<Key>{key}</Key><Size>0</Size><LastModified>2027-01-09T00:00:00Z</LastModified>");
    format!("<ListBucketResult><Contents>{object}</Contents>{rest}</ListBucketResult>")
}

const PATIENT: Patience = Patience { failing: Duration::MAX, silent: Duration::MAX };
const PROXYS_PAGE: &str = "<html><body><p>Back soon</p></body></html>";
const COMPLETE: &str = "<IsTruncated>false</IsTruncated>";

#[tokio::test]
async fn each_page_of_a_listing_is_asked_for_until_s3_itself_has_given_it_whole() {
    let cut = "<IsTruncated>true</IsTruncated>";
    let first = page("top/a", &format!("{cut}<NextContinuationToken>a</NextContinuationToken>"));
    let mut answers =
        [PROXYS_PAGE.to_owned(), page("top/a", cut), first, PROXYS_PAGE.to_owned(), page("top/b", COMPLETE)]
            .into_iter()
            .enumerate();
    let store = bucket(PATIENT, move |request, stream| {
        let (number, body) = answers.next().unwrap();
        assert_eq!(request.contains("continuation-token=a"), number > 2);
        reply(stream, "200 OK", &body);
    });
    assert_eq!(store.await.list("top").await.unwrap().objects, ["a", "b"]);
}

#[tokio::test]
async fn an_object_is_missing_only_if_s3_itself_says_so() {
    for (body, is_missing) in [("no route", false), ("<Error><Code>NoSuchKey</Code></Error>", true)] {
        let store = bucket(HASTY, move |_, stream| reply(stream, "404 Not Found", body)).await;
        assert_eq!(store.get_range("pack", 0..9).await.is_ok_and(|it| it.is_none()), is_missing);
    }
}

#[tokio::test]
async fn a_page_in_place_of_an_object_is_damage_only_while_the_label_is_served() {
    for is_damaged in [false, true] {
        let mut requests = 0;
        let store = bucket(PATIENT, move |request, stream| {
            requests += 1;
            let body = match request.contains(LABEL) {
                true if is_damaged || requests > 2 => "label",
                false if !is_damaged && requests > 2 => "sound",
                _ => PROXYS_PAGE,
            };
            reply(stream, "200 OK", body);
        })
        .await;
        store.expect_label("label".into());
        let read = || async {
            ensure!(
                store.get("catalog/1").await?.is_some_and(|it| it == "sound"),
                store.damaged("catalog/1", "is wrong")
            );
            Ok(())
        };
        assert_eq!(
            store.confirming(read).await.map_err(|it| it.is::<Damaged>()),
            if is_damaged { Err(true) } else { Ok(()) }
        );
    }
}

#[tokio::test]
async fn an_expired_token_is_not_waited_out() {
    let mut is_first = true;
    let store = bucket(PATIENT, move |_, stream| match std::mem::take(&mut is_first) {
        true => reply(stream, "400 Bad Request", "<Error><Code>ExpiredToken</Code></Error>"),
        false => serve(stream, None),
    });
    assert!(store.await.get_range("pack", 0..99).await.unwrap_err().to_string().contains("ExpiredToken"));
}

#[tokio::test]
async fn the_marker_of_a_folder_is_not_in_it() {
    let store = bucket(HASTY, |_, stream| {
        let object = |key| {
            format!(
                "<Contents><Key>{key}</Key><Size>0</Size><LastModified>2027-01-09T00:00:00Z</LastModified></Contents>"
            )
        };
        let page = format!(
            "<ListBucketResult><IsTruncated>false</IsTruncated>{}{}</ListBucketResult>",
            object("top/"),
            object("top/file")
        );
        _ = write!(stream, "HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{page}", page.len());
    });
    assert_eq!(store.await.list("top").await.unwrap().objects, ["file"]);
}

#[tokio::test]
async fn an_object_is_given_up_only_if_it_goes_on_failing_after_the_label_was_read() {
    let (broken, busy) = ("500 Internal Server Error", "503 Service Unavailable");
    for (status, labels_until_mended, is_damaged) in [(broken, 1, false), (broken, 9, true), (busy, 3, false)] {
        let mut labels = 0;
        let store = bucket(Duration::MAX.into(), move |request, stream| {
            let is_label = request.contains(LABEL);
            labels += u32::from(is_label);
            serve(stream, (!is_label && labels < labels_until_mended).then_some(status));
        });
        let store = store.await;
        store.expect_label(" ".repeat(99).into());
        let read = store.judging_after(HASTY).await.unwrap().get_range("pack", 0..99).await;
        assert_eq!(read.map(drop).map_err(|it| it.is::<Damaged>()), if is_damaged { Err(true) } else { Ok(()) });
    }
}

#[tokio::test]
async fn neither_a_page_nor_a_missing_bucket_passes_for_an_object() {
    for (status, headers, body, says) in [
        ("200 OK", "", "Down for maintenance", NOT_GENUINE),
        ("200 OK", "ETag: e\r\nContent-Type: text/html\r\n", "<html>Down for maintenance</html>", NOT_GENUINE),
        ("404 Not Found", "", "<Error><Code>NoSuchBucket</Code></Error>", "NoSuchBucket"),
    ] {
        let answer =
            format!("HTTP/1.1 {status}\r\nConnection: close\r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
        let store = bucket(HASTY, move |_, stream| _ = stream.write_all(answer.as_bytes())).await;
        let error = store.get("points/1").await.unwrap_err();
        assert!(error.to_string().contains(says) && !error.is::<Damaged>(), "{error}");
    }
}
